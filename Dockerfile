FROM eclipse-temurin:25-jdk AS build
# For the native executable.
RUN apt-get update && apt-get install -y --no-install-recommends gcc libc6-dev zlib1g-dev
WORKDIR /source
COPY . .
RUN mkdir /opt/rejoindb \
  && tar -xzf "$(scripts/build-distribution.sh)" -C /opt/rejoindb --strip-components=1

FROM eclipse-temurin:25-jdk
# The Kubernetes hooks call curl and jq.
RUN apt-get update && apt-get install -y --no-install-recommends curl jq && rm -rf /var/lib/apt/lists/*
COPY --from=build /opt/rejoindb /opt/rejoindb
RUN /opt/rejoindb/rejoindb create-aot-cache \
  && ln -s /opt/rejoindb/rejoindb /usr/local/bin/rejoindb
USER 10001:10001
# A replica or witness, and a gateway.
EXPOSE 7000 7001 7002 6379 6381
ENTRYPOINT ["rejoindb"]
