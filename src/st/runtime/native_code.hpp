// Turns C into loaded machine code. The C compiler runs as a separate process, so it adds nothing
// to a host's memory. Its results are cached, or else loaded from memory if the cache takes none.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "st/emit/units.hpp"
#include "st/program.hpp"
#include "st/runtime/services.hpp"

namespace vplc::st {

class NativeCode {
 public:
  /// An empty `cache_folder` means a private, temporary one. Throws std::runtime_error.
  NativeCode(const CProgram& program, const CompileOptions& options);

  /// Returns a fault's site above its kind, which is the low byte.
  std::uint64_t scan(std::uint8_t* image, std::int64_t now_ns, std::uint8_t* marks,
                     const vplc_services* services = &kServices) const {
    return entry_(image, now_ns, marks, services);
  }

  /// Its id covers the C, its dialect and the maths library. The version of gcc is left out, so
  /// that hosts can be patched one at a time.
  [[nodiscard]] const MachineCode& machine_code() const { return code_; }

 private:
  using Entry = std::uint64_t (*)(std::uint8_t*, std::int64_t, std::uint8_t*, const vplc_services*);

  MachineCode code_;
  std::shared_ptr<void> library_;
  Entry entry_ = nullptr;
};

}  // namespace vplc::st
