//! Showing that a race depends on a rule.

use grano_vat::rules::Rule;

/// Runs `race` with every rule, and then without each of `rules` if they can be taken out.
pub fn needs(rules: &[Rule], race: impl Fn()) {
    race();
    assert!(rules.iter().all(|rule| rule.holds()));
    #[cfg(feature = "sabotage")]
    for &rule in rules {
        grano_vat::rules::remove(Some(rule));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(&race));
        grano_vat::rules::remove(None);
        assert!(outcome.is_err(), "nothing went wrong without {rule:?}");
    }
}
