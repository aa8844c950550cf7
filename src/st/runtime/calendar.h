// Times and dates in compiled programs. All count nanoseconds, and dates count them from 1970.

#define MILLISECOND 1000000LL
#define SECOND (1000 * MILLISECOND)
#define DAY (86400 * SECOND)

INLINE i64 clock_part(i64 time) {
  return time % DAY + (time % DAY < 0 ? DAY : 0);
}

INLINE i64 day_number(i64 time) {
  return time / DAY - (time % DAY < 0);
}

typedef struct {
  i64 year, month, day;
} date;

// Both directions count years from March, so that the leap day comes last. 400 years have
// 146097 days, and 1970 began on day 719468.
static inline date date_of(i64 days) {
  const i64 century = (4 * (days + 719468) + 3) / 146097;
  const i64 of_century = (4 * (days + 719468) + 3) % 146097 | 3;
  const i64 of_year = of_century % 1461 / 4;
  const i64 month = (5 * of_year + 2) / 153;
  return (date){100 * century + of_century / 1461 + (month >= 10), (month + 2) % 12 + 1,
                of_year - (153 * month + 2) / 5 + 1};
}

// Both give this for fields that are out of range.
#define NO_TIME LOWEST(i64)

static inline i64 make_date(u64 year, u64 month, u64 day) {
  if (year < 1678 || year > 2261 || month - 1 >= 12 || day - 1 >= 31) return NO_TIME;
  year -= month < 3;
  const i64 days = 365 * year + year / 4 - year / 100 + year / 400 +
                   (153 * ((month + 9) % 12) + 2) / 5 + day - 1 - 719468;
  return date_of(days).day == day ? days * DAY : NO_TIME;
}

static inline i64 make_clock(u64 hour, u64 minute, u64 second, u64 millisecond) {
  if (hour >= 24 || minute >= 60 || second >= 60 || millisecond >= 1000) return NO_TIME;
  return ((hour * 60 + minute) * 60 + second) * SECOND + millisecond * MILLISECOND;
}

#define WHOLE_UNITS(T, a, unit) ((T)((a) / (unit)))
#define REAL_UNITS(T, a, unit) ((T)((f64)(a) / (unit)))
#define CLOCK_PART(T, a) clock_part(a)
#define DATE_PART(T, a) (day_number(a) * DAY)
#define DAY_OF_WEEK(T, a) ((T)((day_number(a) % 7 + 11) % 7))
#define YEAR_OF(T, a) ((T)date_of(day_number(a)).year)
#define MONTH_OF(T, a) ((T)date_of(day_number(a)).month)
#define DAY_OF(T, a) ((T)date_of(day_number(a)).day)
#define HOUR_OF(T, a) ((T)(clock_part(a) / SECOND / 3600))
#define MINUTE_OF(T, a) ((T)(clock_part(a) / SECOND / 60 % 60))
#define SECOND_OF(T, a) ((T)(clock_part(a) / SECOND % 60))
#define MILLISECOND_OF(T, a) ((T)(clock_part(a) / MILLISECOND % 1000))
#define REQUIRE_TIME(site, time)               \
  ({                                           \
    i64 t_ = time;                             \
    REQUIRE(t_ != NO_TIME, FAULT_RANGE, site); \
    t_;                                        \
  })
#define MAKE_DATE(T, site, ...) REQUIRE_TIME(site, make_date(__VA_ARGS__))
#define MAKE_CLOCK(T, site, ...) REQUIRE_TIME(site, make_clock(__VA_ARGS__))
#define MAKE_DATE_AND_TIME(T, site, year, month, day, ...) \
  (MAKE_DATE(T, site, year, month, day) + MAKE_CLOCK(T, site, __VA_ARGS__))
