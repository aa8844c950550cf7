// Tells a `vplc field` what it could otherwise learn only from the revisions.
#pragma once

#include "replica/context.hpp"
#include "replica/state/image.hpp"

namespace vplc::replica {

/// For an owner. It sends nothing while the field has its period, and all couplers are driven.
class Notifier {
 public:
  void on_answer(Context& context, const Image& image, Epoch epoch, const wire::Answer& answer);

 private:
  Instant next_look_{};
};

}  // namespace vplc::replica
