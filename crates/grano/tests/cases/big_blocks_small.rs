//! An upload to one object does not hold up the same tenant's calls to another.

use std::time::{Duration, Instant};

use crate::support::{case, offer, secs, site};

/// Takes a while over each part.
struct Disk {
    pause: Duration,
}

#[grano::object]
impl Disk {
    pub async fn write(&mut self, _part: &[u8]) {
        tokio::time::sleep(self.pause).await;
    }
}

struct Bell;

#[grano::object]
impl Bell {
    pub fn ring(&self) {}
}

// A user uploads 40 MiB to an object that stores 10 MiB a second, and meanwhile calls another on that node.
// The small call is answered within a second.
#[test]
fn a_small_call_passes_a_slow_upload() {
    case(async {
        let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
        let disk = offer(&carol, Disk { pause: secs(1) / 10 }, &alice).await?;
        let bell = offer(&carol, Bell, &alice).await?;

        let part = vec![7; 1 << 20];
        let _upload: Vec<_> = (0..40).map(|_| disk.write(&part)).collect();
        let asked = Instant::now();
        bell.ring().await?;
        assert!(asked.elapsed() < secs(1), "the small call took {:.1?}", asked.elapsed());
        Ok(())
    });
}

// A user sends one message of 60 MiB, which takes seconds on a slow link, and then calls another object.
// In at least one try of five the small call takes less than half as long as the large one.
#[test]
fn a_small_call_passes_one_large_message() {
    case(async {
        let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
        let disk = offer(&carol, Disk { pause: Duration::ZERO }, &alice).await?;
        let bell = offer(&carol, Bell, &alice).await?;

        let (part, mut shares) = (vec![7; 60 << 20], Vec::new());
        for _ in 0..5 {
            let upload = disk.write(&part);
            let sent = Instant::now();
            bell.ring().await?;
            let small = sent.elapsed();
            upload.await?;
            shares.push(100 * small.as_micros() / sent.elapsed().as_micros());
        }
        assert!(
            shares.iter().any(|&share| share < 50),
            "it waited for these percentages of the upload: {shares:?}"
        );
        Ok(())
    });
}
