//! No narrowed reference comes to allow more, and each rule of roles is needed for that.

use grano_sim::{run_narrowing_seed, search};

#[test]
fn authority_never_grows() {
    let summary =
        search(0..300, |seed| run_narrowing_seed(seed, false)).unwrap_or_else(|it| panic!("{it} --roles"));
    assert!(summary.deliveries > 50_000 && summary.errors > 10_000, "{summary:?}");
}

#[cfg(feature = "sabotage")]
#[test]
fn each_rule_is_needed() {
    use grano_vat::rules::{self, Rule};

    for (rule, promise) in [
        (Rule::CheckEveryRole, "authority grew"),
        (Rule::AddLimits, "authority grew"),
        (Rule::NarrowingStandsAlone, "authority grew"),
        (Rule::NameLimits, "authority grew"),
        (Rule::ExpiryOnHostsClock, "authority grew"),
        (Rule::RoleRestoresNothing, "authority grew"),
        (Rule::RoleOutlastsRestoring, "authority grew"),
        (Rule::GateResults, "authority grew"),
        (Rule::GateNotices, "authority grew"),
        (Rule::GuardArguments, "authority grew"),
        (Rule::LimitsHaveNoMaker, "authority shrank"),
    ] {
        rules::remove(Some(rule));
        let breaks = |seed| {
            run_narrowing_seed(seed, false)
                .is_err_and(|it| it.violations.iter().any(|it| it.starts_with(promise)))
        };
        let seed = (0..300).find(|&seed| breaks(seed));
        rules::remove(None);
        println!("without {rule:?}, seed {seed:?} says that {promise}");
        assert!(seed.is_some_and(|seed| !breaks(seed)), "no seed needs {rule:?}");
    }
}

#[test]
fn no_holder_passes_for_a_visitor_whose_gates_she_has_kept() {
    let summary = search(0..300, |seed| grano_sim::run_visitor_seed(seed, false))
        .unwrap_or_else(|it| panic!("{it} --visitors"));
    assert!(summary.deliveries > 30_000, "{summary:?}");
}
