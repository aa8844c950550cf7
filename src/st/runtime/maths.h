// Reals in compiled programs.

// IEEE 754 leaves the sign and payload of a computed not-a-number open, and they vary with the
// order in which a C compiler puts the operands. So each is replaced before its bits can be seen.
// The empty asm keeps the test a branch, which does not delay the value.
#define SETTLE(a)             \
  ({                          \
    __auto_type s_ = (a);     \
    if (UNLIKELY(s_ != s_)) { \
      s_ = __builtin_nan(""); \
      __asm__("");            \
    }                         \
    s_;                       \
  })

// From version 12 on, gcc's parser rewrites `0.0 - (double)n` as a negation, which is -0.0 if n is
// 0. Variables hide the operands from it.
#define REAL_ADD(T, a, b) \
  ({                      \
    T a_ = (a), b_ = (b); \
    a_ + b_;              \
  })
#define REAL_SUB(T, a, b) \
  ({                      \
    T a_ = (a), b_ = (b); \
    a_ - b_;              \
  })

// A value beyond an integer type gives its nearest limit, and not-a-number gives 0.
static APART __attribute__((cold, const)) u64 saturate(double value, i64 low, u64 high) {
  if (value != value) return 0;
  return value <= (double)low    ? low
         : value >= (double)high ? high
         : value < 0             ? (i64)value
                                 : (u64)value;
}

#define TRUNC(T, a)                                                                               \
  ({                                                                                              \
    f64 r_ = (a);                                                                                 \
    UNLIKELY(                                                                                     \
        !(IS_SIGNED(T) ? __builtin_fabs(r_) < (f64)HIGHEST(T) : r_ >= 0 && r_ < (f64)HIGHEST(T))) \
    ? (T)saturate(r_, LOWEST(T), HIGHEST(T)) : (T)r_;                                             \
  })
// Where llrint has no answer, a processor gives one of the limits of its result, or 0 for
// not-a-number. Those limits fail the test, as does any number that T cannot hold.
#define ROUND(T, a)                                                                   \
  ({                                                                                  \
    __auto_type r_ = (a);                                                             \
    i64 n_ = sizeof r_ == 4 ? __builtin_llrintf(r_) : __builtin_llrint(r_);           \
    UNLIKELY(sizeof(T) < 8 ? n_ != (T)n_ : n_ >> 62 != (IS_SIGNED(T) ? n_ >> 63 : 0)) \
    ? (T)saturate(r_, LOWEST(T), HIGHEST(T)) : (T)n_;                                 \
  })
#define IS_VALID(T, a) ((T)__builtin_isfinite(a))
#define FABS(T, a) ((T)__builtin_fabs(a))
#define SQRT(T, a) ((T)__builtin_sqrt(a))
#define TAN(T, a) ((T)c->services->tan(a))
#define ASIN(T, a) ((T)c->services->asin(a))
#define ACOS(T, a) ((T)c->services->acos(a))
#define ATAN(T, a) ((T)c->services->atan(a))
#define ATAN2(T, y, x) ((T)c->services->atan2(y, x))

// The host's routines keep every digit of an LREAL, which makes them slow. For a REAL, a short
// series in double precision is right to 12 digits, and is then rounded to 7.

typedef union {
  double real;
  u64 bits;
} real_bits;

// Adding this rounds to a whole number, which is then in the low bits.
#define ROUNDER 0x1.8p52
#define LN_2 0x1.62e42fefa39efp-1

// a + bx + cx^2 + dx^3, in an order that the processor can overlap.
INLINE double cubic(double x, double a, double b, double c, double d) {
  return (a + b * x) + x * x * (c + d * x);
}

static inline double short_exp(context* c, double x) {
  if (!(__builtin_fabs(x) < 200)) return c->services->exp(x);
  const real_bits twos = {x * (1 / LN_2) + ROUNDER};
  const double r = x - (twos.real - ROUNDER) * LN_2, r4 = (r * r) * (r * r);
  const real_bits scale = {.bits = (twos.bits + 1023) << 52};
  return scale.real *
         (cubic(r, 1, 1, 1. / 2, 1. / 6) + r4 * cubic(r, 1. / 24, 1. / 120, 1. / 720, 1. / 5040) +
          r4 * r4 * cubic(r, 1. / 40320, 1. / 362880, 1. / 3628800, 1. / 39916800));
}

static inline double short_ln(context* c, double x) {
  if (!(x > 1e-300 && x < 1e300)) return c->services->ln(x);
  real_bits rest = {x};
  const i64 twos = (i64)(rest.bits - 0x3FE6A09E667F3BCD) >> 52;  // Leaves 0.71 to 1.41.
  rest.bits -= (u64)twos << 52;
  const double s = (rest.real - 1) / (rest.real + 1), z = s * s, z4 = (z * z) * (z * z);
  return twos * LN_2 + s * (cubic(z, 2, 2. / 3, 2. / 5, 2. / 7) +
                            z4 * cubic(z, 2. / 9, 2. / 11, 2. / 13, 2. / 15));
}

// The sine of x plus so many quarter turns.
static inline double short_sin(context* c, double x, int quarters) {
  if (!(__builtin_fabs(x) < 1e5 && x != 0))
    return quarters ? c->services->cos(x) : c->services->sin(x);
  const real_bits turns = {x * 0x1.45f306dc9c883p-1 + ROUNDER};
  // A quarter turn is in two parts, of which the first multiplies exactly.
  const double n = turns.real - ROUNDER, r = (x - n * 0x1.921fb544p0) - n * 0x1.0b4611a626331p-34;
  const double z = r * r, z4 = (z * z) * (z * z);
  const u64 quadrant = turns.bits + quarters;
  const double y =
      quadrant & 1 ? cubic(z, 1, -1. / 2, 1. / 24, -1. / 720) +
                         z4 * cubic(z, 1. / 40320, -1. / 3628800, 1. / 479001600, -1. / 87178291200)
                   : r * (cubic(z, 1, -1. / 6, 1. / 120, -1. / 5040) +
                          z4 * cubic(z, 1. / 362880, -1. / 39916800, 1. / 6227020800, 0));
  return quadrant & 2 ? -y : y;
}

INLINE double power(context* c, double base, double exponent, int single) {
  if (exponent == 2) return base * base;
  if (single && exponent == 3) return base * base * base;
  if (single && base > 0 && __builtin_isfinite(base + exponent)) {
    return short_exp(c, exponent * short_ln(c, base));
  }
  return c->services->pow(base, exponent);
}

#define SIN(T, a)                                                     \
  ({                                                                  \
    f64 x_ = (a);                                                     \
    (T)(sizeof(T) == 4 ? short_sin(c, x_, 0) : c->services->sin(x_)); \
  })
#define COS(T, a)                                                     \
  ({                                                                  \
    f64 x_ = (a);                                                     \
    (T)(sizeof(T) == 4 ? short_sin(c, x_, 1) : c->services->cos(x_)); \
  })
#define LN(T, a)                                                 \
  ({                                                             \
    f64 x_ = (a);                                                \
    (T)(sizeof(T) == 4 ? short_ln(c, x_) : c->services->ln(x_)); \
  })
#define LOG(T, a)                                                                        \
  ({                                                                                     \
    f64 x_ = (a);                                                                        \
    (T)(sizeof(T) == 4 ? short_ln(c, x_) * 0x1.bcb7b1526e50ep-2 : c->services->log(x_)); \
  })
#define EXP(T, a)                                                  \
  ({                                                               \
    f64 x_ = (a);                                                  \
    (T)(sizeof(T) == 4 ? short_exp(c, x_) : c->services->exp(x_)); \
  })
#define EXPT(T, a, b) ((T)power(c, a, b, sizeof(T) == 4))
