// The list of exposed tags, for a server of another protocol that runs outside the hosts.
#pragma once

#include <mutex>

#include "api/backend.hpp"
#include "api/http.hpp"
#include "client/token_list.hpp"

namespace vplc::api {

/// Answers GET /v1/exposed. Each write by OPC UA asks whether the list has changed, and it may have
/// megabytes. So its digest is kept, and only a few whole lists are on their way at once.
class ExposedList {
 public:
  /// A host that may serve no panel gives no list either.
  HttpResponse answer(const HttpRequest& request, const client::Grant& grant,
                      const Backend& backend, const plant::Plant& plant);

 private:
  /// `owner` is null if the tags never change.
  std::string digest_of(const plant::ExposedTags& tags,
                        const std::shared_ptr<const plant::Plant>& owner);

  std::mutex mutex_;
  std::weak_ptr<const plant::Plant> digested_;
  std::string digest_;
};

/// Whether that list has the tag as writable.
bool is_writable(const Backend& backend, const plant::Plant& plant, const plant::TagName& name);

}  // namespace vplc::api
