//! A reference keeps working however often it is passed between two services behind membranes.

use crate::support::{case, site};
use grano::testing::give;
use grano::{Peer, Ref, Result};

struct Job;

#[grano::object]
impl Job {
    pub fn number(&self) -> u32 {
        7
    }
}

struct Stage;

#[grano::object]
impl Stage {
    pub fn process(&self, job: Ref<Job>) -> Ref<Job> {
        job
    }
}

async fn shared_stage(host: &Peer, holder: &Peer) -> Result<Ref<Stage>> {
    give(host, &host.host(Stage).revocable()?.0, holder).await
}

// Alice passes her job to Bob's stage and then to Carol's, 100 times over, and awaits each result.
// No promise is resolved to another that waits for it, so none fails as a cycle.
#[test]
fn a_job_goes_round_two_stages_a_hundred_times() {
    case(async {
        let ((_a, alice), (_b, bob), (_c, carol)) = (site().await?, site().await?, site().await?);
        let stages = [shared_stage(&bob, &alice).await?, shared_stage(&carol, &alice).await?];
        let mut job = alice.host(Job);
        for round in 1..=100 {
            for stage in &stages {
                job = stage.process(&job).await.unwrap_or_else(|error| panic!("round {round}: {error}"));
            }
        }
        assert_eq!(job.number().await?, 7);
        Ok(())
    });
}
