// Gets machine code from `vplc deploy` to the hosts, so that they need no compiler. Each program is
// a parcel in the archive: a signature, and then its library as a zstd frame. The signature covers
// the plant's name and the code's id, which a host works out from the sources by itself.
// Code that a host has signed for a named token is good for the revision that it came with alone.
#pragma once

#include <atomic>

#include "deploy/rollout/submission.hpp"

namespace vplc::deploy {

class Shipment {
 public:
  using Programs = std::map<std::string, std::shared_ptr<const st::Program>>;

  explicit Shipment(Archive& archive) : archive_(archive) {}
  Shipment(const Shipment&) = delete;
  ~Shipment() { archive_.put_through({}); }

  /// Compiles the revision's programs, and stores the code that the archive lacks. With a named
  /// token it only offers the code, and the first plant's hosts store that with each revision.
  /// `compiled` has, by controller, those programs of the revision that the caller has at hand.
  void add(const plant::Plant& plant, const Revision& revision, Programs compiled = {});
  /// Whether the newest revision lacks code that was offered, which only a new one can bring.
  [[nodiscard]] bool needs_a_revision() const;
  /// Deletes all other code. Call it once the revisions that were added are the two newest.
  void discard_the_rest();
  /// Why some code was not stored, if so. That stops no deploy, since hosts can compile.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  /// As Archive::put.
  bool record_through_host(const Revision& revision);

  Archive& archive_;
  std::set<std::string> ids_;
  /// The name, keys folder and hosts of the plant that signs. Only a named token needs one.
  std::unique_ptr<plant::Plant> signer_;
  Submission submission_;
  std::string failure_;
};

/// Signs and stores what was submitted, also among the host's own copies, `kept`. A repeat does
/// nothing. Throws std::runtime_error unless it is the next revision.
void sign_and_store(const plant::Plant& plant, Archive& archive, Archive& kept,
                    const Submission& submission);

/// For a revision with the programs of the one before it. If this fails, hosts can compile.
void carry_code_over(const plant::Plant& plant, Archive& archive, std::uint64_t number);

std::vector<StoredSignature> code_signatures(const plant::Plant& plant, const Archive& archive);

/// A host's side. Thread-safe.
class CodeReceiver {
 public:
  /// The archives must outlive it. `kept` is on the host's own disk, and gets a copy of each
  /// parcel.
  CodeReceiver(const plant::Plant& plant, const Archive& archive, Archive& kept)
      : signer_{.name = plant.name, .keys_folder = plant.keys_folder, .hosts = plant.hosts},
        archive_(archive),
        kept_(kept) {}

  /// As st::CodeSource. Nothing, unless the plant has signed code with that id.
  [[nodiscard]] std::optional<std::string> find(const std::string& id) const;
  /// Signs the host's copy with the present `operate.token`, so that it outlasts trust in the last.
  void sign_again(const std::string& id) const;
  /// The same for a parcel that has come from elsewhere, which it keeps if that is sound.
  [[nodiscard]] std::optional<std::string> take(const std::string& id,
                                                const std::string& parcel) const;
  /// The archive is asked only from now until it fails, so that a start does not wait on it for
  /// each program.
  void note_archive_up() { archive_up_ = true; }

 private:
  /// Gives the archive's parcel as it is to be kept, or an empty one.
  [[nodiscard]] std::string fetch(const std::string& id) const;

  /// Only its name, keys folder and hosts are set.
  plant::Plant signer_;
  const Archive& archive_;
  Archive& kept_;
  mutable std::atomic<bool> archive_up_ = false;
};

}  // namespace vplc::deploy
