// The start of every compiled program: its entry point, its checks, and arithmetic.
//
// An intrinsic is a macro that takes the C type of its result, then a fault site or a buffer if
// it needs one, and then its operands. It evaluates each operand once. None has undefined
// behaviour for any operand, given -fwrapv.

// References and located variables may have any alignment.
#define SCALAR(name, type) typedef type name __attribute__((aligned(1)))
SCALAR(i8, signed char);
SCALAR(u8, unsigned char);
SCALAR(i16, short);
SCALAR(u16, unsigned short);
SCALAR(i32, int);
SCALAR(u32, unsigned);
SCALAR(i64, long long);
SCALAR(u64, unsigned long long);
SCALAR(f32, float);
SCALAR(f64, double);
typedef __int128 i128;
#define PACKED __attribute__((packed))
#define APART __attribute__((noinline))
#define INLINE static inline __attribute__((always_inline))

typedef struct {
  long long steps;
  long long now;
  const struct vplc_services* services;

} context;

typedef struct {
  u8* start;
  struct {
    int low, high;
  } bounds[4];
} open_array;

#define ENVIRONMENT context *restrict c, u8 *m, u8 *restrict k

// Every function returns 0, or a fault's site above its kind. A part of a divided body may also
// report a RETURN. Once a call is inlined the test of its result costs nothing, unlike a longjmp.
#define FAULT(kind, site) return (u64)(site) << 8 | (kind)
#define RETURNED 255
#define UNLIKELY(condition) __builtin_expect(condition, 0)
#define TRY(call)                     \
  ({                                  \
    u64 f_ = call;                    \
    if (UNLIKELY(f_ != 0)) return f_; \
  })
#define TRY_PART(call)                \
  ({                                  \
    u64 f_ = call;                    \
    if (f_ == RETURNED) goto done;    \
    if (UNLIKELY(f_ != 0)) return f_; \
  })

// The function that the host calls.
#define ENTRY(scan)                                                                            \
  __attribute__((visibility("default"))) u64 vplc_scan(u8* m, i64 now, u8* restrict k,         \
                                                       const struct vplc_services* services) { \
    context c = {STEP_BUDGET, now, services};                                                  \
    const u64 outcome = scan(&c, m, k);                                                        \
    __builtin_memset(m + SCRATCH, 0, IMAGE_BYTES - SCRATCH);                                   \
    return outcome;                                                                            \
  }

// Memory and its checks.

#define LINE 64
#define AT(T, offset) (*(T*)(m + (offset)))
#define OFFSET_OF(place) ((u32)((u8*)&(place)-m))
#define REQUIRE(condition, kind, site) \
  if (UNLIKELY(!(condition))) FAULT(kind, site)
#define CHECK_POINTER(site, offset) REQUIRE((offset) >= LINE, FAULT_REFERENCE, site)
#define CHECK_PLACE(site, place) \
  REQUIRE((u64)((u8*)&(place)-m) + sizeof(place) <= IMAGE_BYTES, FAULT_REFERENCE, site)
// A program whose loops cannot reach the budget need not count.
#if COUNTS_STEPS
#define CHARGE(site, count)                          \
  ({                                                 \
    REQUIRE((count) <= c->steps, FAULT_STEPS, site); \
    c->steps -= (count);                             \
  })
#else
#define CHARGE(site, count)
#endif

// Counts from 0. The first test is only ever true for a ULINT that would pass as a negative number.
#define INDEX(site, index, low, high)                                                        \
  ({                                                                                         \
    __auto_type i_ = (index);                                                                \
    REQUIRE(!(i_ > 0 && (i64)i_ < 0) && (u64)i_ - (low) <= (u64)(high) - (low), FAULT_INDEX, \
            site);                                                                           \
    (u64) i_ - (low);                                                                        \
  })
#define OPEN_INDEX(site, index, array, dimension, outer)                          \
  ({                                                                              \
    i64 low_ = array.bounds[dimension].low, high_ = array.bounds[dimension].high; \
    (outer) * (high_ - low_ + 1) + INDEX(site, index, low_, high_);               \
  })
#define LOWER_BOUND(T, array, dimension) ((T)array.bounds[(dimension)-1].low)
#define UPPER_BOUND(T, array, dimension) ((T)array.bounds[(dimension)-1].high)
#define WRITE_BITS(place, first, mask, value) \
  place = (place & ~(mask << first)) | (u64)(value) << first
#define IN_RANGE(T, site, value, low, high)                  \
  ({                                                         \
    i128 v_ = (value);                                       \
    REQUIRE(v_ >= (low) && v_ <= (high), FAULT_RANGE, site); \
    (T) v_;                                                  \
  })

// The size is a constant, so this is a few stores wherever the bytes lie.
INLINE void mark(u8* k, u64 offset, u64 size) {
  __builtin_memset(k + offset / LINE, 1, (size - 1) / LINE + 1);
  if (size > 1) k[(offset + size - 1) / LINE] = 1;
}
#define MARK(address, size) mark(k, (address)-m, size)

#define SCAN_COUNT AT(u64, 0)
#define DUE(T, every) ((T)(SCAN_COUNT % (every) == 0))
#define NOW(T) ((T)c->now)

// Arithmetic and logic.

#define CAST(T, a) ((T)(a))
#define EXACT(T, a) ((i128)(a))
#define NONZERO(T, a) ((T)((a) != 0))
#define ADD(T, a, b) ((T)((a) + (b)))
#define SUB(T, a, b) ((T)((a) - (b)))
#define MUL(T, a, b) ((T)((a) * (b)))
#define NEG(T, a) ((T) - (a))
#define AND(T, a, b) ((T)((a) & (b)))
#define OR(T, a, b) ((T)((a) | (b)))
#define XOR(T, a, b) ((T)((a) ^ (b)))
#define EQ(T, a, b) ((T)((a) == (b)))
#define NE(T, a, b) ((T)((a) != (b)))
#define LT(T, a, b) ((T)((a) < (b)))
#define GT(T, a, b) ((T)((a) > (b)))
#define LE(T, a, b) ((T)((a) <= (b)))
#define GE(T, a, b) ((T)((a) >= (b)))
#define MIN(T, a, b)        \
  ({                        \
    T a_ = (a), b_ = (b);   \
    (T)(b_ < a_ ? b_ : a_); \
  })
#define MAX(T, a, b)        \
  ({                        \
    T a_ = (a), b_ = (b);   \
    (T)(b_ > a_ ? b_ : a_); \
  })
#define ABS(T, a)           \
  ({                        \
    T a_ = (a);             \
    (T)(a_ < 0 ? -a_ : a_); \
  })

#define BITS(T) (8 * sizeof(T))
#define IS_SIGNED(T) ((T)-1 < 0)
#define ONES(T) (~0ULL >> (64 - BITS(T)))
#define HIGHEST(T) ((T)(ONES(T) >> IS_SIGNED(T)))
#define LOWEST(T) ((T)~HIGHEST(T))

// For reals, and for a divisor that is a positive constant.
#define QUOTIENT(T, a, b) ((T)((a) / (b)))
#define REMAINDER(T, a, b) ((T)((a) % (b)))
// The processor would trap on the lowest value divided by -1.
#define DIV(T, site, a, b)                            \
  ({                                                  \
    T a_ = (a), b_ = (b);                             \
    REQUIRE(b_ != 0, FAULT_DIVISION, site);           \
    (T)(IS_SIGNED(T) && b_ == (T)-1 ? -a_ : a_ / b_); \
  })
// The standard defines the remainder of a division by zero as zero.
#define MOD(T, a, b)                                             \
  ({                                                             \
    T a_ = (a), b_ = (b);                                        \
    (T)(b_ == 0 || (IS_SIGNED(T) && b_ == (T)-1) ? 0 : a_ % b_); \
  })

#define SHL(T, a, n)                  \
  ({                                  \
    u64 a_ = (a), n_ = (n);           \
    (T)(n_ < BITS(T) ? a_ << n_ : 0); \
  })
// A negative integer keeps its sign.
#define SHR(T, a, n)                          \
  ({                                          \
    T a_ = (a);                               \
    u64 n_ = (n);                             \
    (T)(n_ < BITS(T) ? a_ >> n_ : -(a_ < 0)); \
  })
#define ROL(T, a, n)                                   \
  ({                                                   \
    u64 a_ = (u64)(a)&ONES(T), n_ = (n);               \
    (T)(a_ << (n_ % BITS(T)) | a_ >> (-n_ % BITS(T))); \
  })
#define ROR(T, a, n) ROL(T, a, -(u64)(n))
#define SWAP_BYTES(T, a)                                    \
  ({                                                        \
    union {                                                 \
      u64 bits;                                             \
      T value;                                              \
    } u_ = {0};                                             \
    u_.value = (a);                                         \
    u_.bits = __builtin_bswap64(u_.bits) >> (64 - BITS(T)); \
    u_.value;                                               \
  })

INLINE u64 change_base(u64 value, u64 from, u64 to) {
  u64 result = 0;
  for (u64 place = 1; value != 0; value /= from, place *= to) result += value % from * place;
  return result;
}
#define UNSIGNED(a)       \
  ({                      \
    __auto_type u_ = (a); \
    (u64) u_& ONES(u_);   \
  })
#define TO_BCD(T, a) ((T)change_base(UNSIGNED(a), 10, 16))
#define FROM_BCD(T, a) ((T)change_base(UNSIGNED(a), 16, 10))
#define IS_VALID_BCD(T, a)                                   \
  ({                                                         \
    u64 v_ = UNSIGNED(a);                                    \
    (T)(change_base(change_base(v_, 16, 10), 10, 16) == v_); \
  })
