//! Code whose floats are narrower than the numbers that another version saved.

use grano::Result;
use serde_json::{Value as Json, json};

use crate::support::Disk;

macro_rules! version {
    ($name:ident, $float:ty, $count:ty) => {
        mod $name {
            use grano::Table;
            use serde::{Deserialize, Serialize};

            #[derive(Serialize, Deserialize)]
            pub struct Survey {
                edits: u32,
                height: $float,
                huge: Option<$float>,
                count: $count,
                samples: Vec<$float>,
                shape: Shape,
                path: Vec<Point>,
                rows: Table<u8, Point>,
            }

            #[derive(Serialize, Deserialize)]
            #[serde(tag = "type")]
            enum Shape {
                Circle { radius: $float },
            }

            #[derive(Default, Serialize, Deserialize)]
            struct Point {
                edits: u32,
                x: $float,
            }

            #[grano::object]
            impl Survey {
                pub fn show(&self) -> String {
                    serde_json::to_string(self).unwrap()
                }

                pub fn edit_the_rest(&mut self) {
                    self.edits += 1;
                    self.samples.insert(0, 0.5);
                    self.rows.get_mut(&1).unwrap().edits += 1;
                }

                pub fn set_height(&mut self) {
                    self.height = 2.5;
                    self.path.push(Point::default());
                }

                pub fn edit_the_path(&mut self) {
                    self.path[0].edits += 1;
                }
            }
        }
    };
}

version!(narrow, f32, f32);
version!(wide, f64, u64);

fn survey() -> Json {
    json!({
        "edits": 0, "height": 0.1, "huge": 1e300, "count": 16_777_217, "samples": [0.2, 0.25, 0.3],
        "shape": { "type": "Circle", "radius": 0.7 }, "path": [{ "edits": 0, "x": 0.9 }],
        "rows": { "1": { "edits": 0, "x": 1.1 } },
    })
}

async fn saved_by_wide() -> Result<Disk> {
    let mut disk = Disk::new();
    disk.create(serde_json::from_value::<wide::Survey>(survey()).unwrap()).await?;
    Ok(disk)
}

async fn seen_by_wide(disk: &mut Disk) -> Result<Json> {
    Ok(serde_json::from_str(&disk.restart::<wide::Survey>().await?.show().await?).unwrap())
}

#[tokio::test]
async fn a_number_that_is_only_read_as_a_narrower_float_keeps_its_digits() -> Result<()> {
    let mut disk = saved_by_wide().await?;
    for _ in 0..2 {
        disk.restart::<narrow::Survey>().await?.edit_the_rest().await?;
    }
    disk.restart::<narrow::Survey>().await?.set_height().await?;
    let mut expected = survey();
    (expected["edits"], expected["rows"]["1"]["edits"]) = (json!(2), json!(2));
    (expected["height"], expected["samples"]) = (json!(2.5), json!([0.5, 0.5, 0.2, 0.25, 0.3]));
    expected["path"].as_array_mut().unwrap().push(json!({ "edits": 0, "x": 0.0 }));
    assert_eq!(seen_by_wide(&mut disk).await?, expected);
    Ok(())
}

#[tokio::test]
async fn a_change_that_would_round_a_number_is_refused() -> Result<()> {
    let mut disk = saved_by_wide().await?;
    let error = disk.restart::<narrow::Survey>().await?.edit_the_path().await.unwrap_err();
    assert!(error.message().contains("the digits of x"), "{error}");
    assert_eq!(seen_by_wide(&mut disk).await?, survey());
    Ok(())
}
