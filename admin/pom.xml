<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.rejoindb</groupId>
    <artifactId>rejoindb-parent</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>rejoindb-admin</artifactId>
  <description>The administration protocol, its client, and the operations built on it.</description>

  <dependencies>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-config</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rejoindb</groupId>
      <artifactId>rejoindb-resp</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
      <version>2.15.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <!-- Other modules resolve this artifact even in a build that skips the tests. -->
            <configuration>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
