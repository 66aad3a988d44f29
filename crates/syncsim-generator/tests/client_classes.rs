//! Classes of clients with their own connectivity.

use std::collections::BTreeSet;

use syncsim_core::contract::Contract;
use syncsim_core::id::{NodeId, Seed};
use syncsim_core::plan::Action;
use syncsim_core::time::VirtualDuration;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

#[test]
fn each_client_has_the_connectivity_of_its_class() {
    let scenario = r#"
        client_count = 400
        connectivity = { online_duration = "20m", offline_duration = "9m" }

        [[client_classes]]
        name = "phone"
        weight = 3
        online_duration = "10m"
        offline_duration = "1m"
        silent_probability = 1.0
        network.loss_probability = 0.1

        [[client_classes]]
        name = "laptop"
    "#;
    let scenario = Scenario::parse(scenario).unwrap();
    let plan = generate_plan(&scenario, &Contract::default(), Seed(1)).unwrap();
    let mut phones = BTreeSet::new();
    let mut laptops = BTreeSet::new();
    let mut lossy_senders = BTreeSet::new();
    for step in plan.steps {
        match step.action {
            Action::Offline(offline) => {
                let (clients, seconds) = match offline.silent {
                    true => (&mut phones, 60),
                    false => (&mut laptops, 540),
                };
                assert_eq!(offline.duration, VirtualDuration::from_secs(seconds));
                clients.insert(offline.client);
            }
            Action::Network(network) => {
                if let Some(NodeId::Client(client)) = network.from {
                    lossy_senders.insert(client);
                }
            }
            _ => {}
        }
    }
    assert!((270..330).contains(&phones.len()), "{}", phones.len());
    assert!(phones.is_disjoint(&laptops) && phones.len() + laptops.len() == 400);
    assert_eq!(lossy_senders, phones);
}

#[test]
fn invalid_class_is_refused_with_its_line() {
    for (class, expected) in [
        (
            "name = 'phone'",
            "line 4 (`name = 'phone'`): invalid `client_classes.1.name`",
        ),
        ("weight = 2", "invalid `client_classes.1.name`"),
        (
            "online_duration = '1h'\nname = 'laptop'",
            "line 4 (`online_duration",
        ),
        ("weight = 2000000", "line 4 (`weight"),
    ] {
        let text = format!("[[client_classes]]\nname = 'phone'\n[[client_classes]]\n{class}");
        let message = Scenario::parse(&text).unwrap_err().message;
        assert!(message.contains(expected), "{message}");
    }
}
