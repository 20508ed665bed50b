//! A program's own questions to the other nodes of its fleet.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use grano_vat::{Error, PublicKey, Result};

use super::requests::Request;
use crate::durable::{Durable, Services};

pub(crate) type Answerer = Arc<dyn Fn(Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>>> + Send + Sync>;

pub(super) async fn answer(services: &Services, question: Vec<u8>) -> Result<Vec<u8>> {
    let answerer = services.directory.answerer.lock().clone();
    answerer.ok_or_else(|| Error::not_delivered("its program answers no questions just now"))?(question).await
}

impl Durable {
    pub fn answer_fleet(&self, answerer: Answerer) {
        *self.services.directory.answerer.lock() = Some(answerer);
    }

    pub async fn ask_node(&self, node: PublicKey, question: Vec<u8>, patience: Duration) -> Result<Vec<u8>> {
        let (groups, node) = (self.groups.clone(), self.services.fleet_node(node)?);
        self.spawn(async move { groups.ask_within(patience, &node, Request::Program(question)).await }).await
    }
}
