// Where revisions are kept: a folder, or etcd.
#pragma once

#include "deploy/revision.hpp"

namespace vplc::deploy {

/// Every call throws std::runtime_error if the archive cannot be reached or is damaged.
class Archive {
 public:
  virtual ~Archive() = default;

  /// The highest number, or 0 if there is no revision.
  [[nodiscard]] virtual std::uint64_t newest() const = 0;
  /// For messages.
  [[nodiscard]] virtual std::string place() const = 0;

  /// Number 0 is a revision with no controllers.
  [[nodiscard]] Revision get(std::uint64_t number) const;
  /// Stores it durably, whole or not at all. False if another revision has its number, so of two
  /// deploys that build on the same revision only one goes ahead.
  [[nodiscard]] bool put(const Revision& revision);

 private:
  [[nodiscard]] virtual std::string read(std::uint64_t number) const = 0;
  /// Does nothing if the number is taken.
  virtual void create(std::uint64_t number, const std::string& text) = 0;
};

std::unique_ptr<Archive> folder_archive(const std::filesystem::path& folder);
std::unique_ptr<Archive> etcd_archive(const std::vector<std::string>& members,
                                      const std::string& plant_name);
/// The one that the description names.
std::unique_ptr<Archive> archive_of(const plant::Plant& plant);
/// The plant with this folder in place of its own archive, unless it is empty.
plant::Plant with_archive(plant::Plant plant, const std::filesystem::path& folder);

}  // namespace vplc::deploy
