#include "api/own_tokens.hpp"

#include <fmt/core.h>
#include <strings.h>
#include <unistd.h>

#include <fstream>

namespace vplc::api {
namespace {

/// Whatever its mode. A file that is missing for a moment, or a want of descriptors, is no sign.
bool may_hold_another(const std::filesystem::path& file, const std::string& token) {
  if (access(file.c_str(), R_OK) != 0) return errno == EACCES;
  std::ifstream stream(file);
  std::string word;
  stream >> word;
  return stream.is_open() && strcasestr(word.c_str(), token.c_str()) == nullptr;
}

}  // namespace

bool OwnTokens::replaced() {
  std::string fault;
  try {
    const std::string operate = plant::read_token(plant_, plant::Access::operate);
    const std::string read_only = plant::read_token(plant_, plant::Access::read_only);
    if (operate != operate_ || read_only != read_only_) return true;
  } catch (const std::exception& error) {
    fault = error.what();
  }
  const bool withdrawn =
      !fault.empty() && may_hold_another(plant_.keys_folder / "operate.token", operate_);
  const std::scoped_lock lock(mutex_);
  withdrawn_ = withdrawn;
  fault_ = std::move(fault);
  return false;
}

void OwnTokens::go_on_from(const OwnTokens& earlier) {
  if (earlier.operate_ != operate_ || earlier.read_only_ != read_only_) return;
  const std::scoped_lock lock(mutex_, earlier.mutex_);
  withdrawn_ = earlier.withdrawn_;
  fault_ = earlier.fault_;
}

bool OwnTokens::operate_withdrawn() const {
  const std::scoped_lock lock(mutex_);
  return withdrawn_;
}

std::string OwnTokens::alarm() const {
  const std::scoped_lock lock(mutex_);
  if (fault_.empty()) return "";
  return fmt::format("it cannot take up its token files, so {}: {}",
                     withdrawn_ ? "the old operate.token may only read and stop"
                                : "the tokens that it had still work",
                     fault_);
}

}  // namespace vplc::api
