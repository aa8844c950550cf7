// What compiled programs and their host agree on. It is C, and includes nothing.

enum {
  FAULT_INDEX = 1,
  FAULT_DIVISION = 2,
  FAULT_STEPS = 3,
  FAULT_REFERENCE = 4,
  FAULT_RANGE = 5,
};

// Routines of the host. None allocates, and each gives the same bits on every processor.
struct vplc_services {
  double (*sin)(double);
  double (*cos)(double);
  double (*tan)(double);
  double (*asin)(double);
  double (*acos)(double);
  double (*atan)(double);
  double (*atan2)(double, double);
  double (*ln)(double);
  double (*log)(double);
  double (*exp)(double);
  double (*pow)(double, double);
  // Each writes at most 48 bytes, and returns their number.
  int (*write_real)(char* text, double value, int single);
  int (*write_time)(char* text, long long nanoseconds, int kind, int long_form);
  // Each reads as much as makes sense, and returns 0 if nothing does.
  double (*read_real)(const char* text, int length, int single);
  long long (*read_time)(const char* text, int length, int kind);
};
