// The checksums for which the JVM has intrinsics, and this compiler has none.
#include <immintrin.h>
#include <string.h>
#include <zlib.h>

__attribute__((target("sse4.2")))
unsigned update_crc32c(unsigned crc, const unsigned char *bytes, long byte_count) {
  for (unsigned long word; byte_count >= 8; bytes += 8, byte_count -= 8) {
    memcpy(&word, bytes, 8);
    crc = _mm_crc32_u64(crc, word);
  }
  while (byte_count-- > 0) crc = _mm_crc32_u8(crc, *bytes++);
  return crc;
}

static __m128i load_block(const unsigned char *bytes) { return _mm_loadu_si128((const void *)bytes); }

// Adds `block` to the one that is N bits later. `factors` holds x^(N+32) and x^(N-32) modulo the
// polynomial, bit-reflected.
__attribute__((target("pclmul")))
static __m128i fold_block(__m128i block, __m128i factors, __m128i later_block) {
  return _mm_clmulepi64_si128(block, factors, 0x00) ^ _mm_clmulepi64_si128(block, factors, 0x11) ^
         later_block;
}

// Folds the input into one block of 16 bytes with the same remainder, and leaves the rest to zlib.
__attribute__((target("pclmul")))
unsigned update_crc32(unsigned crc, const unsigned char *bytes, long byte_count) {
  if (byte_count < 64 || !__builtin_cpu_supports("pclmul")) return crc32(crc, bytes, byte_count);
  const __m128i factors_512 = _mm_set_epi64x(0x1c6e41596, 0x154442bd4);
  const __m128i factors_128 = _mm_set_epi64x(0x0ccaa009e, 0x1751997d0);
  const unsigned char *end = bytes + byte_count;
  __m128i lanes[4];
  for (int lane = 0; lane < 4; lane++, bytes += 16) lanes[lane] = load_block(bytes);
  lanes[0] ^= _mm_cvtsi32_si128(~crc);
  while (end - bytes >= 64) {
#pragma GCC unroll 4
    for (int lane = 0; lane < 4; lane++, bytes += 16) {
      lanes[lane] = fold_block(lanes[lane], factors_512, load_block(bytes));
    }
  }
  __m128i block = lanes[0];
  for (int lane = 1; lane < 4; lane++) block = fold_block(block, factors_128, lanes[lane]);
  for (; end - bytes >= 16; bytes += 16) block = fold_block(block, factors_128, load_block(bytes));
  return crc32(crc32(~0u, (const unsigned char *)&block, 16), bytes, end - bytes);
}
