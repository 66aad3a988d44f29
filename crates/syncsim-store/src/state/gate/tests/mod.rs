mod fixture;
mod lifecycle;
mod order;
mod shrink_order;
