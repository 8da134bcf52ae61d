// Preloaded into a client. Resolves every name under .test, in any letter case and without a DNS
// query, to the IP address in the file "address" of $HOST_LOOKUPS_DIRECTORY.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
  char address[64];
  const char *suffix = name == NULL ? NULL : strrchr(name, '.');
  if (suffix != NULL && strcasecmp(suffix, ".test") == 0) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/address", getenv("HOST_LOOKUPS_DIRECTORY"));
    FILE *file = fopen(path, "r");
    if (file == NULL) {
      return EAI_NONAME;
    }
    int field_count = fscanf(file, "%63s", address);
    fclose(file);
    if (field_count != 1) {
      return EAI_NONAME;
    }
    name = address;
  }
  __typeof__(&getaddrinfo) resolve_name = dlsym(RTLD_NEXT, "getaddrinfo");
  return resolve_name(name, service, hints, result);
}
