// Each drive has 8 bytes each way, as the model `servo` lays them out.
VAR_CONFIG
  Filler.Carousel.Drive.ControlWord AT %QW0 : WORD;
  Filler.Carousel.Drive.Mode AT %QB2 : SINT;
  Filler.Carousel.Drive.TargetPosition AT %QD4 : DINT;
  Filler.Carousel.Drive.StatusWord AT %IW0 : WORD;
  Filler.Carousel.Drive.ModeDisplay AT %IB2 : SINT;
  Filler.Carousel.Drive.Position AT %ID4 : DINT;

  Filler.Infeed.Drive.ControlWord AT %QW8 : WORD;
  Filler.Infeed.Drive.Mode AT %QB10 : SINT;
  Filler.Infeed.Drive.TargetPosition AT %QD12 : DINT;
  Filler.Infeed.Drive.StatusWord AT %IW8 : WORD;
  Filler.Infeed.Drive.ModeDisplay AT %IB10 : SINT;
  Filler.Infeed.Drive.Position AT %ID12 : DINT;

  Filler.Outfeed.Drive.ControlWord AT %QW16 : WORD;
  Filler.Outfeed.Drive.Mode AT %QB18 : SINT;
  Filler.Outfeed.Drive.TargetPosition AT %QD20 : DINT;
  Filler.Outfeed.Drive.StatusWord AT %IW16 : WORD;
  Filler.Outfeed.Drive.ModeDisplay AT %IB18 : SINT;
  Filler.Outfeed.Drive.Position AT %ID20 : DINT;

  Filler.Capper.Drive.ControlWord AT %QW24 : WORD;
  Filler.Capper.Drive.Mode AT %QB26 : SINT;
  Filler.Capper.Drive.TargetPosition AT %QD28 : DINT;
  Filler.Capper.Drive.StatusWord AT %IW24 : WORD;
  Filler.Capper.Drive.ModeDisplay AT %IB26 : SINT;
  Filler.Capper.Drive.Position AT %ID28 : DINT;

  Filler.CapFeeder.Drive.ControlWord AT %QW32 : WORD;
  Filler.CapFeeder.Drive.Mode AT %QB34 : SINT;
  Filler.CapFeeder.Drive.TargetPosition AT %QD36 : DINT;
  Filler.CapFeeder.Drive.StatusWord AT %IW32 : WORD;
  Filler.CapFeeder.Drive.ModeDisplay AT %IB34 : SINT;
  Filler.CapFeeder.Drive.Position AT %ID36 : DINT;
END_VAR
