mod fixture;
mod lifecycle;
mod order;
