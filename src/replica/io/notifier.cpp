#include "replica/io/notifier.hpp"

namespace vplc::replica {

void Notifier::on_answer(Context& context, const Image& image, Epoch epoch,
                         const wire::Answer& answer) {
  if (answer.period_tag == 0) return;
  const bool has_period = answer.period_tag == wire::tag_of(context.spec.period);
  if (has_period && context.now() < next_look_) return;
  next_look_ = context.now() + wire::kNoticeEvery;

  const CouplerSet driven = context.edition_of(image.ledger()).couplers;
  const CouplerSet kept = driven | context.editions.newest().couplers | image.roster().members();
  const CouplerSet gone = context.spec.io.all() & ~kept;
  wire::Notice notice{epoch, context.spec.period, driven, gone, context.numbering};
  notice.revision = std::max<std::uint64_t>(image.ledger().revision,
                                            context.editions.newest().provenance.revision);
  context.to_posts(bit(answer.post), notice);
}

}  // namespace vplc::replica
