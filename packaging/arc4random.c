// The one function that Debian 12's libstdc++ needs from glibc 2.36. The tarball's copy of that library contains it.
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

uint32_t arc4random(void) {
  uint32_t value;
  if (getentropy(&value, sizeof value) != 0) abort();
  return value;
}
