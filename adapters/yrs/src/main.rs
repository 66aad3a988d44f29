//! yrs as a syncsim engine, on the relay protocol.

mod replica;

syncsim::define_main!(syncsim_relay::RelayEngine<replica::YrsReplica>);
