//! JSON, JUnit and HTML output of syncsim campaigns.
