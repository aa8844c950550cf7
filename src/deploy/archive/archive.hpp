// Where revisions are kept: a folder, or etcd.
#pragma once

#include <set>

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// The revisions cannot be had just now, and it is worth trying again.
struct ArchiveDown : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Its signature is void. See revocations.hpp.
struct VoidRevision : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct StoredSignature {
  std::string bytes;
  /// It is by a key that this machine knows, whether void or not.
  bool genuine = false;
  /// What it is stored with, for messages.
  std::string of;
};

/// Every call throws std::runtime_error if the archive cannot be reached or is damaged.
class Archive {
 public:
  virtual ~Archive() = default;

  /// The highest number, or 0 if there is no revision.
  [[nodiscard]] virtual std::uint64_t newest() const = 0;
  /// The same for the lowest.
  [[nodiscard]] virtual std::uint64_t oldest() const = 0;
  /// Those between a copy that was put back and the recovery from that are missing.
  [[nodiscard]] virtual bool has(std::uint64_t number) const = 0;
  /// For messages.
  [[nodiscard]] virtual std::string place() const = 0;

  /// What is stored, unchecked.
  [[nodiscard]] virtual std::string read(std::uint64_t number) const = 0;
  /// Number 0 is a revision with no controllers.
  [[nodiscard]] Revision get(std::uint64_t number, const std::optional<Share>& share = {}) const;
  /// As `get`, for a number above 0. It also stores the same bytes in `other`, unless that has the
  /// number, or `check` throws.
  Revision copy_to(Archive& other, std::uint64_t number, const std::optional<Share>& share = {},
                   const std::function<void(const Revision&)>& check = {}) const;
  /// The same for a file, which it replaces if it can. It makes no folder, which could be root's.
  Revision copy_to(const std::filesystem::path& file, std::uint64_t number,
                   const std::optional<Share>& share) const;
  /// Takes a revision away, if this is a folder, so that a sound copy can take its place.
  virtual void erase(std::uint64_t /*number*/) {}
  /// Stores it durably, whole or not at all. False if another revision has its number, so of two
  /// deploys that build on the same revision only one goes ahead. What it has stored also goes
  /// to `copy`, even if somebody takes it away from here at once.
  [[nodiscard]] bool put(const Revision& revision, Archive* copy = nullptr);
  /// From now on `put` leaves its work to `recorder`, unless that is empty. See submission.hpp.
  void put_through(std::function<bool(const Revision&)> recorder) {
    recorder_ = std::move(recorder);
  }
  /// From now on `put` signs for the named token with that digest, or for none. Only etcd needs
  /// this, where a store that seems to fail may have shown the signature.
  virtual void sign_for(const std::string& /*token*/) {}
  /// These give the digest of what is stored under that number, and of what `put` would store.
  [[nodiscard]] std::string digest_of(std::uint64_t number) const;
  [[nodiscard]] std::string digest_of(const Revision& revision) const;
  /// Deletes all but the newest `count`, which must not be 0. Returns how many it deleted.
  std::uint64_t keep_only(std::uint64_t count);
  /// Stores a revision that was read here again, signed, so that the signature is for what the
  /// caller has seen. For a folder it goes on the list of folder_guard.hpp instead.
  virtual void sign(const Revision& revision) = 0;
  /// Gives those that its revisions go by.
  [[nodiscard]] virtual std::vector<StoredSignature> signatures() const = 0;
  /// It is not checked. Empty if there is none.
  [[nodiscard]] virtual std::string signature_of(std::uint64_t number) const = 0;
  /// From now on a folder's revisions must be signed, apart from those that it has.
  virtual void require_signatures() {}

  // Machine code is kept beside the revisions, by its id. See shipping.hpp.

  /// Empty if there is none.
  [[nodiscard]] virtual std::string get_code(const std::string& id) const = 0;
  [[nodiscard]] virtual std::vector<std::string> code_ids() const = 0;
  /// Replaces what has that id. If that breaks off, the signature of a large one shows it.
  virtual void put_code(const std::string& id, const std::string& parcel) = 0;
  void keep_only_code(const std::set<std::string>& ids);

  /// The marks that commands have left in a folder, to find out who shares it. See
  /// shared_folder.hpp.
  [[nodiscard]] virtual std::set<std::string> probes() const { return {}; }

 private:
  /// Throws if it is another plant's.
  virtual void require_own(const Revision& /*revision*/, std::string_view /*text*/) const {}
  /// What is stored for it.
  [[nodiscard]] virtual std::string text_of(const Revision& revision) const {
    return encode(revision);
  }
  [[nodiscard]] Revision decode(std::uint64_t number, std::string_view text,
                                const std::optional<Share>& share) const;
  /// As `read`. It need not fetch the pieces that `known` has, which gives any stored revision.
  [[nodiscard]] virtual std::string read_news(std::uint64_t number,
                                              const std::function<std::string()>& /*known*/) const {
    return read(number);
  }
  /// Does nothing if the number is taken. True if this call is known to have stored it.
  virtual bool create(std::uint64_t number, const std::string& text) = 0;
  /// Makes what `create` has stored durable.
  virtual void settle() const {}
  virtual void erase_before(std::uint64_t number) = 0;
  virtual void erase_code(const std::string& id) = 0;

  std::function<bool(const Revision&)> recorder_;
};

/// Within such a folder.
inline constexpr std::string_view kCodeFolder = "code";
std::unique_ptr<Archive> folder_archive(const std::filesystem::path& folder);
/// Whether a revision is believed without a signature that the plant knows. A field needs more: see
/// acceptance.hpp.
enum class Unsigned : std::uint8_t { refuse, accept, refuse_as_field };
std::unique_ptr<Archive> etcd_archive(const plant::Plant& plant, Unsigned policy);
/// The one that the description names.
std::unique_ptr<Archive> archive_of(const plant::Plant& plant, Unsigned policy = Unsigned::refuse);
/// The plant with this folder in place of its own archive, unless it is empty.
plant::Plant with_archive(plant::Plant plant, const std::filesystem::path& folder);

}  // namespace vplc::deploy
