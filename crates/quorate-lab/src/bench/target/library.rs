//! Quorate, through its client library.

use std::path::Path;

use anyhow::Context;
use quorate_client::{Certificate, Change, Client, ClientConfig, Error, Pending, Transaction};
use quorate_protocol::map::Map;
use quorate_protocol::record::Id;

use super::{Call, Failure, Request, Target};
use crate::bench::data::{self, Data};
use crate::history::{Action, Value};

pub struct Library {
    clients: Vec<Client>,
    data: Data,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        if error.is_outcome_unknown() { Self::unknown(error) } else { Self::not_applied(error) }
    }
}

impl Library {
    pub async fn connect(config: &Path, count: u32, data: Data) -> anyhow::Result<Self> {
        let config = ClientConfig::load(config)?;
        let mut clients = Vec::new();
        for _ in 0..count {
            let client = Client::from_config(&config)?;
            // A client dials on first use, and a burst should not time that.
            for key in [data.key(0), data.counter_key()] {
                client.get(data::name(key)).await.context("the first read failed")?;
            }
            clients.push(client);
        }
        Ok(Self { clients, data })
    }

    fn client(&self, slot: usize) -> &Client {
        &self.clients[slot % self.clients.len()]
    }
}

impl Target for Library {
    fn call(&self, slot: usize, key: u64, request: Request) -> Call<Action> {
        let (client, name, data) = (self.client(slot), data::name(key), self.data);
        let identify = move |bytes: Option<Vec<u8>>| bytes.map(|bytes| data.identify(key, &bytes));
        let saved = |call: Pending<Certificate>| -> Call<Action> {
            Box::pin(async move { Ok(call.await.map(|_| request.unanswered())?) })
        };
        match request {
            Request::Get => {
                let call = client.get(name);
                Box::pin(async move { Ok(Action::Get { found: identify(call.await?) }) })
            }
            Request::Put(value) => saved(client.put(name, data.value(key, value))),
            Request::Delete => saved(client.delete(name)),
            // An application would use `update`, which retries by itself and so always writes.
            Request::Swap { new, .. } => {
                let call = client.update(name, move |_| Change::Set(data.value(key, new)));
                Box::pin(async move {
                    Ok(Action::Update { read: identify(call.await?.previous), wrote: Some(new) })
                })
            }
            Request::Transfer { to, id } => {
                let (client, to, [done, sent, received]) =
                    (client.clone(), data::name(to), data::transfer_names(id));
                let transfer = async move |tx: &mut Transaction| {
                    if let [payer, payee, None] = tx.get_many([&name[..], &to, &done]).await? {
                        tx.set(name, data::moved(payer.as_deref(), -1));
                        tx.set(to, data::moved(payee.as_deref(), 1));
                        tx.set(&done, "1");
                        tx.set(&sent, data.value(key, id));
                        tx.set(&received, data.value(key, id));
                    }
                    Ok::<_, Error>(())
                };
                Box::pin(async move {
                    Ok(client.transact(transfer).await.map(|_| request.unanswered())?)
                })
            }
            Request::Payment { .. } => unreachable!("the plan allows payments only at gateways"),
            Request::Increment => {
                let next =
                    |found: Option<&[u8]>| found.map_or(Some(0), data::count)?.checked_add(1);
                let call = client.update(name, move |found| {
                    next(found).map_or(Change::Keep, |count| Change::Set(count.to_string().into()))
                });
                Box::pin(async move {
                    Ok(match next(call.await?.previous.as_deref()) {
                        None => Action::Get { found: Some(data::GARBAGE) },
                        result => Action::Increment { result },
                    })
                })
            }
        }
    }

    fn multi_get(&self, slot: usize, keys: Vec<u64>) -> Call<Vec<Option<Value>>> {
        let data = self.data;
        let call = self.client(slot).multi_get(keys.iter().map(|&key| data::name(key)));
        Box::pin(async move {
            let results = call.await.into_iter().zip(keys);
            results.map(|(found, key)| Ok(found?.map(|bytes| data.identify(key, &bytes)))).collect()
        })
    }

    fn inspect(&self, slot: usize, name: Vec<u8>, settles: bool) -> Call<Option<Vec<u8>>> {
        let client = self.client(slot);
        let call = if settles { client.settle(name) } else { client.get(name) };
        Box::pin(async move { Ok(call.await?) })
    }

    fn map(&self) -> Option<Map> {
        Some(self.client(0).map())
    }

    fn id(&self, key: u64) -> Option<Id> {
        Some(self.client(0).id(data::name(key)))
    }

    fn read_rounds(&self) -> [u64; 3] {
        let each: Vec<_> =
            self.clients.iter().map(|client| client.counters().read_rounds).collect();
        std::array::from_fn(|rounds| each.iter().map(|counts| counts[rounds]).sum())
    }
}
