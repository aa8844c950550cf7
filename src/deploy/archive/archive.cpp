#include "deploy/archive/archive.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <random>
#include <set>
#include <sstream>

#include "base/file.hpp"
#include "deploy/archive/acceptance.hpp"
#include "deploy/archive/folder_guard.hpp"
#include "deploy/archive/shared_folder.hpp"
#include "deploy/revision/blake2b.hpp"
#include "deploy/revision/packing.hpp"
#include "os/descriptor.hpp"
#include "os/synced_file.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// A file that no other user can read until it has its final name. So whoever makes a store fail
/// gets no signature by that.
class Draft {
 public:
  explicit Draft(const fs::path& folder)
      : path_(folder / fmt::format("draft-{:08x}", std::random_device{}())) {}
  Draft(const Draft&) = delete;
  ~Draft() { unlink(path_.c_str()); }

  [[nodiscard]] const fs::path& path() const { return path_; }

  void write(std::string_view text) {
    // An empty file shows what the umask and the folder allow.
    require(fstat(create(DEFFILEMODE).get(), &usual_) == 0 && unlink(path_.c_str()) == 0);
    file_ = create(S_IRUSR | S_IWUSR);
    while (!text.empty()) {
      const ssize_t written = ::write(file_.get(), text.data(), text.size());
      require(written > 0);
      text.remove_prefix(written);
    }
    require(fsync(file_.get()) == 0);
  }

  /// A file system that has no modes may refuse this, and does not need it.
  void disclose() const {
    if (fchmod(file_.get(), usual_.st_mode & ALLPERMS) == 0) fsync(file_.get());
  }

 private:
  static void require(bool succeeded) {
    if (!succeeded) throw std::system_error(errno, std::generic_category());
  }

  [[nodiscard]] os::Descriptor create(mode_t mode) const {
    const int file = open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
    require(file >= 0);
    return os::Descriptor(file);
  }

  fs::path path_;
  struct stat usual_ {};
  os::Descriptor file_;
};

/// Revision 7 is the file `7.json` in every format, so that a number can be taken only once.
class FolderArchive final : public Archive {
 public:
  explicit FolderArchive(fs::path folder) : folder_(std::move(folder)) {}
  FolderArchive(const plant::Plant& owner, Unsigned policy)
      : folder_(owner.revisions_folder),
        owner_({.name = owner.name, .file = owner.file, .hosts = owner.hosts}),
        guard_(owner),
        policy_(policy) {}

  void sign(const Revision& revision) override {
    const std::string text = read(revision.number);
    if (encode(decode_revision(text)) != encode(revision))
      throw std::runtime_error(fmt::format("revision {} has just been replaced", revision.number));
    // Without a mark all are believed, and the mark will list them all.
    if (guard_ && !guard_->lacks_mark()) guard_->trust({text});
  }

  [[nodiscard]] std::vector<StoredSignature> signatures() const override {
    std::vector<StoredSignature> all;
    for (const std::uint64_t number : numbers()) {
      if (!guard_) break;
      const std::string text = read(number);
      StoredSignature signature = guard_->signature_of(number, text);
      if (signature.genuine || !guard_->lists(text)) all.push_back(std::move(signature));
    }
    return all;
  }

  [[nodiscard]] std::string signature_of(std::uint64_t number) const override {
    return guard_ ? guard_->signature_of(number, read(number)).bytes : "";
  }

  void require_signatures() override {
    if (!guard_ || !guard_->lacks_mark()) return;
    std::vector<std::string> texts;
    for (const std::uint64_t number : numbers()) texts.push_back(read(number));
    guard_->trust(texts);
  }

  [[nodiscard]] std::set<std::string> probes() const override { return probes_in(folder_); }

  [[nodiscard]] std::uint64_t newest() const override {
    const std::set<std::uint64_t> all = numbers();
    return all.empty() ? 0 : *all.rbegin();
  }

  [[nodiscard]] std::uint64_t oldest() const override {
    const std::set<std::uint64_t> all = numbers();
    return all.empty() ? 0 : *all.begin();
  }

  [[nodiscard]] bool has(std::uint64_t number) const override {
    return fs::exists(file_of(number));
  }

  [[nodiscard]] std::string place() const override { return folder_; }

  void erase(std::uint64_t number) override { fs::remove(file_of(number)); }

  [[nodiscard]] std::string get_code(const std::string& id) const override {
    return fs::exists(code_folder() / id) ? read_file(code_folder() / id, kMaxRevisionBytes) : "";
  }

  void put_code(const std::string& id, const std::string& parcel) override {
    if (fs::create_directories(folder_)) os::sync_folder(folder_ / "..");
    if (fs::create_directory(code_folder())) os::sync_folder(folder_);
    replace_file(code_folder() / id, parcel, os::sync_file);
    os::sync_folder(code_folder());
  }

  [[nodiscard]] std::vector<std::string> code_ids() const override {
    std::vector<std::string> ids;
    if (!fs::is_directory(code_folder())) return ids;
    for (const fs::path& file : fs::directory_iterator(code_folder()))
      ids.push_back(file.filename());
    return ids;
  }

 private:
  void require_own(const Revision& revision, std::string_view text) const override {
    if (owner_ && is_another_plants(revision, *owner_)) {
      throw std::runtime_error(
          "it is another plant's. Give each description a `revisions` folder of its own");
    }
    if (!guard_ || policy_ == Unsigned::accept) return;
    const std::string signature = guard_->require_trusted(revision.number, text);
    if (policy_ == Unsigned::refuse_as_field)
      require_accepted(guard_->keys(), *this, text, signature);
  }

  [[nodiscard]] std::string text_of(const Revision& revision) const override {
    return guard_ ? guard_->sign(revision.number, encode(revision)) : encode(revision);
  }

  void erase_code(const std::string& id) override { fs::remove(code_folder() / id); }

  [[nodiscard]] fs::path code_folder() const { return folder_ / kCodeFolder; }

  [[nodiscard]] std::set<std::uint64_t> numbers() const {
    std::set<std::uint64_t> all;
    if (!fs::exists(folder_)) return all;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
      const std::string name = entry.path().filename();
      std::uint64_t number = 0;
      std::from_chars(name.data(), name.data() + name.size(), number);
      if (entry.path() == file_of(number)) all.insert(number);
    }
    return all;
  }

  [[nodiscard]] fs::path file_of(std::uint64_t number) const {
    return folder_ / fmt::format("{}.json", number);
  }

  [[nodiscard]] std::string read(std::uint64_t number) const override {
    return read_file(file_of(number), kMaxRevisionBytes);
  }

  bool create(std::uint64_t number, const std::string& text) override {
    if (fs::exists(file_of(number)) || (owner_ && newest() > number)) return false;
    if (fs::create_directories(folder_)) os::sync_folder(folder_ / "..");
    std::error_code error;
    try {
      Draft draft(folder_);
      draft.write(text);
      // Unlike a rename, this never replaces a file.
      fs::create_hard_link(draft.path(), file_of(number), error);
      // A backup may go to a file system without links, such as FAT. No deploy races for a copy.
      if (error && error != std::errc::file_exists && !owner_)
        fs::rename(draft.path(), file_of(number), error);
      if (!error) draft.disclose();
    } catch (const std::system_error& failure) {
      error = failure.code();
    }
    if (error && error != std::errc::file_exists) throw std::system_error(error, place());
    return !error;
  }

  void settle() const override { os::sync_folder(folder_); }

  void erase_before(std::uint64_t number) override {
    for (const std::uint64_t each : numbers()) {
      if (each < number) fs::remove(file_of(each));
    }
  }

  fs::path folder_;
  /// Its name, file and hosts.
  std::optional<plant::Plant> owner_;
  /// Nothing for a copy, whose revisions were checked when they were copied.
  std::optional<FolderGuard> guard_;
  Unsigned policy_ = Unsigned::refuse;
};

}  // namespace

Revision Archive::get(std::uint64_t number, const std::optional<Share>& share) const {
  return number == 0 ? Revision{} : decode(number, read(number), share);
}

Revision Archive::copy_to(Archive& other, std::uint64_t number, const std::optional<Share>& share,
                          const std::function<void(const Revision&)>& check) const {
  const std::string text = read_news(number, [&] { return other.read(other.newest()); });
  Revision revision = decode(number, text, share);
  if (check) check(revision);
  other.create(number, text);
  other.settle();
  return revision;
}

Revision Archive::copy_to(const fs::path& file, std::uint64_t number,
                          const std::optional<Share>& share) const {
  std::ostringstream stream;
  stream << std::ifstream(file).rdbuf();
  const std::string before = std::move(stream).str();
  const std::string text =
      number == 0 ? encode(Revision()) : read_news(number, [&] { return std::string(before); });
  Revision revision = number == 0 ? Revision() : decode(number, text, share);
  try {
    // If the revisions are lost, the copy may be the last that shows how the line goes on.
    if (text != before && (number != 0 || before.empty())) replace_file(file, text);
  } catch (const std::system_error&) {
    // Commands then go by an older copy while etcd is down, or by their files.
  }
  return revision;
}

Revision Archive::decode(std::uint64_t number, std::string_view text,
                         const std::optional<Share>& share) const {
  const auto why = [&](const std::runtime_error& error) {
    return fmt::format("revision {} in {} cannot be used: {}", number, place(), error.what());
  };
  try {
    Revision revision = decode_revision(text, share);
    require_own(revision, text);
    if (revision.number == number) return revision;
    throw std::runtime_error("it has another number");
  } catch (const VoidRevision& error) {
    throw VoidRevision(why(error));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(why(error));
  }
}

std::string Archive::digest_of(std::uint64_t number) const {
  return blake2b<crypto_generichash_BYTES>(read(number));
}

std::string Archive::digest_of(const Revision& revision) const {
  return blake2b<crypto_generichash_BYTES>(text_of(revision));
}

bool Archive::put(const Revision& revision, Archive* copy) {
  if (recorder_) return recorder_(revision);
  const std::string text = text_of(revision);
  // One that cannot be read would stop all hosts and commands from following the revisions.
  try {
    std::ignore = decode_revision(text);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("revision {} was not recorded, since it could not be read again: {}",
                    revision.number, error.what()));
  }
  // Reading it back tells of an attempt whose answer was lost.
  if (!create(revision.number, text) &&
      (oldest() > revision.number || read(revision.number) != text))
    return false;
  try {
    if (copy != nullptr && copy->create(revision.number, text)) copy->settle();
  } catch (const std::system_error&) {
    // The host's next look at the archive raises the alarm for its disk.
  }
  try {
    settle();
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format(
        "revision {} is recorded, and hosts take it up, but a power cut may undo that: {}",
        revision.number, error.what()));
  }
  return true;
}

std::uint64_t Archive::keep_only(std::uint64_t count) {
  const std::uint64_t first = oldest();
  const std::uint64_t end = newest() + 1;
  if (first == 0 || end <= first || end - first <= count) return 0;
  erase_before(end - count);
  return end - count - first;
}

void Archive::keep_only_code(const std::set<std::string>& ids) {
  for (const std::string& id : code_ids()) {
    if (!ids.contains(id)) erase_code(id);
  }
}

std::unique_ptr<Archive> folder_archive(const fs::path& folder) {
  return std::make_unique<FolderArchive>(folder);
}

std::unique_ptr<Archive> archive_of(const plant::Plant& plant, Unsigned policy) {
  if (!plant.etcd.empty()) return etcd_archive(plant, policy);
  return std::make_unique<FolderArchive>(plant, policy);
}

plant::Plant with_archive(plant::Plant plant, const fs::path& folder) {
  if (folder.empty()) return plant;
  plant.revisions_folder = folder;
  plant.etcd.clear();
  return plant;
}

}  // namespace vplc::deploy
