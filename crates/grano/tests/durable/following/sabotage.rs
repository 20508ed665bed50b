//! Each rule of following is taken out in turn, and a test of this folder must then fail.

use grano_vat::rules::{self, Rule};

use super::*;

type Test = fn() -> Result<()>;

const TESTS: [(Rule, Test); 10] = [
    (
        Rule::FinishBehindNeighbour,
        cutting::a_neighbour_who_is_handed_the_object_during_the_hold_does_not_overtake,
    ),
    (Rule::OweUnfinished, cutting::a_message_that_an_earlier_hold_has_left_is_not_overtaken),
    (Rule::EndMethodsAtCut, cutting::an_old_instance_overwrites_nothing_that_the_next_has_confirmed),
    (Rule::FixedTenants, latecomers::a_drain_takes_no_new_tenant_until_it_is_called_off),
    (Rule::FinishUnderBarrier, order::a_recipient_does_not_overtake_a_write_that_was_queued_when_he_redeemed),
    (
        Rule::RefuseLateHandOff,
        order::a_late_redemption_does_not_overtake_a_write_that_is_left_for_the_next_home,
    ),
    (Rule::HandOffAwaitsMove, order::a_share_that_is_made_during_the_move_waits_behind_its_givers_messages),
    (Rule::InterruptBeforeMoved, a_call_that_is_running_at_the_cut_is_interrupted_and_its_reference_works),
    (Rule::WordsBeforeMoved, order::a_message_that_has_just_started_is_not_sent_again),
    (Rule::PassWorksOnce, passes::it_works_once_and_only_for_its_holder_however_often_its_host_moves),
];

#[test]
fn no_rule_can_be_taken_out() {
    let passes_without = |&(rule, test): &(Rule, Test)| {
        let run = move || {
            rules::remove(Some(rule));
            test()
        };
        std::thread::spawn(run).join().is_ok_and(|it| it.is_ok()).then_some(rule)
    };
    assert_eq!(Vec::from_iter(TESTS.iter().filter_map(passes_without)), []);
}
