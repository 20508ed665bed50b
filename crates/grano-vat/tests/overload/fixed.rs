//! A fixed number of calls in flight is no overload, wherever they gather.

use crate::net::{GATEWAY, HOST};
use crate::stage::{Callers, FITS, Manner, Stage};

const IN_FLIGHT: usize = 4000;

/// Each call that ends is replaced at once. At first they all wait for a ledger, and then gather at another object.
#[test]
fn a_total_that_drifts_from_one_backlog_to_another_is_not_refused() {
    for node in [GATEWAY, HOST] {
        let mut stage = Stage::new(1);
        let all = stage.callers(node, 1, 2, Manner::Call).objects.remove(0);
        let [mut first, mut second] = [(0, Manner::Save), (1, Manner::Call)]
            .map(|(n, manner)| Callers::of(vec![vec![all[n].clone()]], manner));
        (0..IN_FLIGHT).for_each(|_| stage.issue(&first));
        // Other programs leave the host time for only half of what comes from the first.
        stage.stolen = 1. - 500. / FITS;
        let mut sent = IN_FLIGHT;
        for _ in 0..1000 {
            stage.run(0.01, &mut [(&mut first, 0.), (&mut second, 0.)]);
            let ended = first.served() + second.served();
            (sent..ended + IN_FLIGHT).for_each(|_| stage.issue(&second));
            sent = ended + IN_FLIGHT;
        }
        assert_eq!((first.refused(), second.refused()), (0, 0), "from node {node}");
        assert!(second.served() > 1000, "{} were served", second.served());
    }
}
